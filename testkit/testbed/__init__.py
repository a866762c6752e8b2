"""Two sites of hosts on one Linux machine, each host with its own network card and disk."""
