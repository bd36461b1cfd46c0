"""A checker that knows the monitor only by its commands, files and documents."""
