# The command in the wheel

**Problem.** After `pip install`, a user could start a pool only inside one Python process. Running a real one, or looking at any, needed a second build with Cargo.

| Option | For | Against |
|---|---|---|
| The program as a second file in the wheel | It starts at once, and needs no change. | Maturin builds either a module or a program, so this needs a build backend of our own. The library would be in the wheel twice. |
| A second wheel with the program | The same. | Two packages whose versions must agree, and two URLs for an install from git. |
| **An entry point into the native module** | One build and one copy. | Each process starts an interpreter. |

Only the last was built. The wheel has 10.6 MB, and `keelring --version` took 32 ms in one run.

Two things differ inside an interpreter.

- `up` starts its nodes by `current_exe`, which is now Python. The module tells the command how to start itself. A warden that starts afresh needed no change, since it repeats the whole line of its process.
- Python's handler of SIGINT only sets a flag, which nothing would read. The entry point restores the default first.

The project has no public address, so the guide's URL is `git+file://`, which runs as it is written. What users had missed was `#subdirectory=`.
