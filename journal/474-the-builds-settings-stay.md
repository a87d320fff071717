# 474. The build keeps thin LTO and its codegen units

**Status.** Stands.

## The problem

The background thread's time is spread thinly over cold code. A prototype with a profile-guided build and fat LTO had saved 16%, and we did not know which of the two did that.

## The options

Fleets with each build of the C library ran Tidewell's load at once, three times. The changes are against thin LTO with Cargo's default of 16 units.

| Setting | The background's time | The servers' time | The build |
|---|---|---|---|
| One codegen unit; 160 clients in each fleet, on 32 quiet cores | −6.4%, −3.3%, −4.1% | −3.0%, −0.6%, −1.8% | 281 s against 155 s |
| One unit and fat LTO, there | not run | not run | unfinished after 330 s |
| One unit and fat LTO, for the library alone; 24 clients in each fleet, on three busy cores | −7.6%, −2.4%, −1.1% | | |

The build times are for `keelring` and the C library, from nothing, beside five other builds. In the last row, a grab's p99 rose in every run, from 2.8 to 3.1 us to 3.3 to 3.5 us. We did not find out why. Fat LTO was not tried with 16 units.

## The choice

Neither is kept. One unit saves about 4%, but makes every release build nearly twice as slow, and the tests make several. Fat LTO adds nothing that we could measure, and made grabs slower.
So most of the prototype's gain must have come from the profile, which puts hot code together.

Whoever builds once and runs for long can have the 4% with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. The comparison with Redis is not affected, since no setting changed.
