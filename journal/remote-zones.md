# Remote zones
