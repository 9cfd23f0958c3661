/** Runs every module's tests and the linters from one queue, for {@code ./shredlog test}. */
package io.shredlog.queue;
