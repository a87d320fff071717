# No verdict of a known issue's test could fail CI

**Found by** an audit of the project's checks.

**How it showed.** A test that hung, could not be set up, or showed a new and worse symptom printed that, and the step passed. The lab likewise printed
"No violations" for a run whose final count had been given up.

**Cause.** Some known issues show only sometimes, so the runner had one switch for everything, and CI left it off.

**Fix.** Only "failed as expected" and "did not fail" pass. Each script in testing/known-issues/cases has its symptom in symptoms.toml. A run of the lab
fails if its drain is not dry at the final count, and its last line says how many kinds of violation were not checked.

**Cost.** A known issue whose set-up is flaky now blocks CI.

**What is left.** A known issue that does not show still passes, and a few show only sometimes.
