# The main job, final runs
