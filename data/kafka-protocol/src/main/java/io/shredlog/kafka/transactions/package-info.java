/** The requests of transactional producers, and of the tools that look at them. */
package io.shredlog.kafka.transactions;
