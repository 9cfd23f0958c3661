/** Kafka's transactions, as the logs that take part in them see them. */
package io.shredlog.transactions;
