"""Checks the structure of the Java code against ceilings that may only fall."""
