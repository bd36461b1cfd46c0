"""Tests of what a new user installs and deploys, on real processes."""
