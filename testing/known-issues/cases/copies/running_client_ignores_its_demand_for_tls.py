"""Promise: either end can demand TLS (SECURITY.md).

Symptom: a running client's pool file is changed to say `tls = true`. Its pages go on crossing the network in the clear
until it has a cause to read that file. See journal/bug-client-read-its-file-unasked.md.

With --control the client connects after the change.
"""

from _pool import main
from _tls import demand_tls

main(lambda control: demand_tls(connects_late=control, is_asked=False))
