"""Tools that test Harbor from outside."""
