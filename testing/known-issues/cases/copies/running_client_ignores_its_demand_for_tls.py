"""Promise: either end can demand TLS (SECURITY.md).

Trigger: a running client's pool file is changed to say `tls = true`, and nobody asks the client to read it.
See journal/bug-client-ignored-its-demand-for-tls.md.

With --control the client connects after the change.
"""

from _pool import main
from _tls import demand_tls

main(lambda control: demand_tls(connects_late=control, is_asked=False))
