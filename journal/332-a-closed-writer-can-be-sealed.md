# A closed parcel writer can be sealed

**Status:** adopted, in the Python package's `files.py`.

Closing a parcel's writer discarded its bytes. Arrow's compressing stream writes its last block when it is closed, and then
closes the file that it wraps. So such a stream could never be sealed.

| Option | Objection |
|---|---|
| Closing seals | A wrapper also closes its file after an exception, and so does the garbage collector. Half a parcel would be published, without its key. |
| Closing does nothing | `closed` would lie, and a late write would pass. |
| **Closing ends the writing, and keeps the bytes** | An abandoned writer keeps its pages until `abort()`, an exception in its `with` block, or its collection. |
