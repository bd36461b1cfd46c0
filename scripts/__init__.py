"""The scripts that are Python packages."""
