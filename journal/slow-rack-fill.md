# Slow racks hold their share
