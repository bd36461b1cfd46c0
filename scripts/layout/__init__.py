"""Moves the code into the layout of stages. README.md says how to run it."""
