# Links without iroh
