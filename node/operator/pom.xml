<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.swarmjigsaw</groupId>
    <artifactId>jigsaw-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>jigsaw-operator</artifactId>
  <description>Incidents, alerts, explanations, proofs and the web console</description>

  <dependencies>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-mission</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.swarmjigsaw</groupId>
      <artifactId>jigsaw-schema</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>leaflet</artifactId>
      <version>1.9.4</version>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>preact</artifactId>
      <version>10.27.2</version>
    </dependency>
  </dependencies>
</project>
