/**
 * Decides transactions, and fences their producers. Each step is committed before it is answered.
 */
package io.shredlog.transactions.coordinator;
