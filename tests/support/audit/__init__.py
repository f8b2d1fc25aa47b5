"""An audit of the guarantees that shares no code with the lab or the product."""
