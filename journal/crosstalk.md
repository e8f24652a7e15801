# A test for crosstalk
