"""Promise 4: any client can grab a returned page within 1 s, even if the returning client goes idle.

Symptom: forty clients hold a whole pool of four servers, and each is refused one grab. Half a second later each returns
100 pages. Each keeps a page for its caller, and the last of those reaches another client up to 4 s late.

With --control nobody is refused beforehand.
"""

from _idle import trial
from _pool import main

main(lambda: trial("grab()"))
