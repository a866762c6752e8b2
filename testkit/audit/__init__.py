"""Checks Harbor's promises from outside, through the client ports alone."""
