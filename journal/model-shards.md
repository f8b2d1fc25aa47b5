# A night of 75 million blocks in the model
