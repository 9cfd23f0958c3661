<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.1.0-SNAPSHOT</version></parent>
  <artifactId>shredlog-kafka</artifactId>
  <description>The Kafka wire protocol and consumer groups.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-log</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-platform</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-simulator</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
