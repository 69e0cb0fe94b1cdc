# A stopped SRT connection lost its last picture

**Found** by a model that read the code.

**Cause.** The demultiplexer holds a picture until the next starts. A stopped pipeline closed its queue before the session had flushed that one.

**Fix.** The pipeline tells the session to end, and reads the queue until it has.

**Test.** `a_stopped_server_keeps_the_last_picture_of_an_open_connection`.
