"""The main job on one machine for each rack. Each step runs locally on its machine."""
