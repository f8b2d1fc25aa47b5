# Eight metadata groups against one

**The question for separate machines:** do eight groups serve 6.5 times the GETs and PUTs of one? Forty voters and their clients do not fit on one machine.
