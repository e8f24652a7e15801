# Midnight: short uploads pass long ones

A model designed, wrote and measured this.
